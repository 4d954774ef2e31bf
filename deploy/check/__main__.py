"""python3 deploy/check RIDGELINE TOOLS_FOLDER [CHECK...]

Checks all that is in deploy/ but the container file. A check whose tool cannot be installed says so, and is skipped.
"""
import shutil
import sys
import tempfile
import traceback
from pathlib import Path

from proxies import haproxy, nginx
from rehearse import rehearsal
from stage import Stage
from tools import Missing
from validate import alerts, manifests, units

if len(sys.argv) < 3:
    sys.exit(__doc__)
binary, home = (Path(argument).resolve() for argument in sys.argv[1:3])
home.mkdir(parents=True, exist_ok=True)
failed = False
for check in alerts, units, manifests, nginx, haproxy, rehearsal:
    if sys.argv[3:] and check.__name__ not in sys.argv[3:]:
        continue
    stage, passed = Stage(binary, Path(tempfile.mkdtemp(prefix=f"{check.__name__}-", dir=home))), True
    try:
        check(stage, home)
        print(f"deploy: {check.__name__}: ok", flush=True)
    except Missing as why:
        print(f"deploy: {check.__name__}: SKIPPED, since a tool is missing and cannot be installed: {why}", flush=True)
    except Exception:
        traceback.print_exc()
        print(f"deploy: {check.__name__}: FAILED; its files are kept in {stage.folder}", flush=True)
        failed, passed = True, False
    finally:
        stage.stop_all()
    if passed:
        shutil.rmtree(stage.folder)
sys.exit(failed)
