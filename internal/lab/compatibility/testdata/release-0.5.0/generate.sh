#!/bin/bash
# The record of how ledger.tar.gz was written: by the steps of release 0.4.0, under another ledger name. Never replace that file.
# Usage, in an empty directory and with the lindqvist of release 0.5.0 on PATH: generate.sh
set -euo pipefail
bash <(sed 's/--name release-0.4.0/--name release-0.5.0/' "$(dirname "$0")/../release-0.4.0/generate.sh")
