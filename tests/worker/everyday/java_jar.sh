java -version 2>&1 | head -1
java -Xmx128m -XX:+UseSerialGC -cp "$SOFT/java" Count {input} > {output}/count.txt
