python3 - {input} {output} <<'PY'
import json, platform, subprocess, sys
source, output = sys.argv[1:]
try:
    commit = subprocess.check_output(["git", "rev-parse", "HEAD"], stderr=subprocess.DEVNULL, text=True)
except subprocess.CalledProcessError:
    commit = "unknown"
rows = subprocess.run(["gzip", "-dc", source], check=True, capture_output=True, text=True).stdout.splitlines()
bad = subprocess.run(f"zcat {source} | grep -c saturated", shell=True, capture_output=True, text=True).stdout
with open(output + "/meta.json", "w") as file:
    json.dump(dict(rows=len(rows), bad=int(bad), commit=commit, platform=platform.platform()), file)
PY
