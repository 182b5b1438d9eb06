if zgrep -q saturated {input}; then
    zgrep saturated {input} > {output}/saturated.csv
fi
zgrep -v saturated {input} > {output}/clean.csv
