n=$(cat ../n 2>/dev/null || echo 0); echo $((n+1)) > ../n; shift $n; for v in ${1//+/ }; do python3 -W ignore x.py $v 2>&1; done
