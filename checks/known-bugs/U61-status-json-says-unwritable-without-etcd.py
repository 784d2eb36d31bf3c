"""Given only --etcd while etcd is down, `status --json` has "writable": false, although it could ask no node and commits
may be going on. Its headline and its problem say so since U55; the field, which is stable, cannot say "unknown".
"""
from rig import *

said = subprocess.run([args.binary, "status", "--json", "--insecure", f"--etcd=http://127.0.0.1:{args.port}"], capture_output=True, text=True)
status = json.loads(said.stdout)
verdict(status["writable"] is False, f"writable: {status['writable']}; health: {status['health']}; {status['headline']}")
