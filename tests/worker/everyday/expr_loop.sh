zcat {input} > events.csv
lines=`cat events.csv | wc -l`
chunks=`expr $lines / 10000 + 1`
for i in `seq 1 $chunks`; do
    last=`expr $i \* 10000`
    head -n $last events.csv | tail -n 10000 | cksum >> {output}/chunks.txt
done
