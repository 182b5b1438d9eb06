cat > run.csh <<'CSH'
#!/bin/tcsh -f
setenv OMP_NUM_THREADS 1
which idl >& /dev/null
if ( $status != 0 ) echo "no IDL here, using awk"
set n = `zcat $1 | wc -l`
foreach detector ( north south east )
    zcat $1 | grep $detector | wc -l >> $2/counts.txt
end
echo "total $n" >> $2/counts.txt
CSH
tcsh -f run.csh {input} {output}
