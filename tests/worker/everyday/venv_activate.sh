. "$SOFT/venv/bin/activate"
echo "Running on $(hostname) at $(date -u +%FT%TZ) with $(command -v python)"
python "$SOFT/histogram.py" {input} > {output}/hist.json
deactivate
