cat > sums.py <<'PY'
import gzip, multiprocessing, sys
def energy(line):
    return float(line.split(",")[1])
if __name__ == "__main__":
    with gzip.open(sys.argv[1], "rt") as file, multiprocessing.Pool(2) as pool:
        next(file)
        print(sum(pool.map(energy, file, 500)))
PY
time python3 sums.py {input} > {output}/sum.txt
