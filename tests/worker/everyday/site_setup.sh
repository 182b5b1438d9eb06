source "$SOFT/setup.sh"
reco {input} > {output}/reco.txt
