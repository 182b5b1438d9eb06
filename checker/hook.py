"""A hook's command, which records each notice: python -m checker.hook RECORD"""

import json
import sys
from pathlib import Path

from checker.record import Recorder

if __name__ == "__main__":
    Recorder(Path(sys.argv[1]), "hook").add("notice", notice=json.load(sys.stdin))
