echo "=== $(date) on $(hostname -f 2>/dev/null || hostname) as $(whoami) ==="
uname -a
cat /etc/redhat-release 2>/dev/null || lsb_release -d 2>/dev/null || true
lscpu | grep -m1 'Model name'
free -h; df -h . | tail -1; ulimit -a
nvidia-smi -L 2>/dev/null || echo "no GPU"
ldd --version | head -1
gcc --version | head -n1
env | sort | head -20
gunzip -c {input} | wc -l > {output}/count.txt
