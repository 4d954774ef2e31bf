import { render } from "preact";
import { useEffect, useState } from "preact/hooks";
import { isGatePage } from "./gate/barrier.js";
import { GatePage } from "./gate/page.js";
import { LookUpPage } from "./lookup/page.js";
import { isLookUpPage } from "./lookup/search.js";
import { NetworkPage } from "./network.js";

function Console() {
  const [page, setPage] = useState(location.hash);
  // For this tab only, and never in a URL.
  const [bearer, setBearer] = useState(sessionStorage.getItem("bearer") ?? "");
  useEffect(() => addEventListener("hashchange", () => setPage(location.hash)), []);
  useEffect(() => sessionStorage.setItem("bearer", bearer), [bearer]);

  const isGate = isGatePage(page);
  const isLookUp = isLookUpPage(page);
  const isNetwork = !isGate && !isLookUp;
  return (
    <>
      <header>
        <img src="icon.svg" alt="" width="24" height="24" />
        <b>Ridgeline</b>
        <nav>
          <a href="#network" aria-current={isNetwork && "page"}>
            Network
          </a>
          <a href="#look-up" aria-current={isLookUp && "page"}>
            Look up
          </a>
          <a href="#gate" aria-current={isGate && "page"}>
            Gate
          </a>
        </nav>
        {bearer && (
          <button type="button" class="quiet" onClick={() => setBearer("")}>
            Forget the token
          </button>
        )}
      </header>
      <main>
        {/* It stays alive out of sight, since it may hold a fare whose outcome is unknown. */}
        <div hidden={!isGate}>
          <GatePage isJourney={page === "#gate/card"} bearer={bearer} onToken={setBearer} />
        </div>
        {isLookUp && <LookUpPage hash={page} bearer={bearer} onToken={setBearer} />}
        {isNetwork && <NetworkPage bearer={bearer} onToken={setBearer} />}
      </main>
    </>
  );
}

render(<Console />, document.body);
