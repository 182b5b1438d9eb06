# A `token_command` that hung, or left an agent, stopped all reads

**Found** by a model tester. With a token that was still valid and a command that hung, as when the issuer is silent, no file came. Nor did one
with a command that printed its token and exited, but had started an agent.

**Cause.** Every call to the site waited behind the command's lock, for 60 s in each 75. The gateway read the command's pipes to their end, which an agent
that inherits them never brings. At the timeout it killed only the command, so each try left a helper behind.

**Fix.** The token is renewed beside the calls, which wait only if it has expired or was refused. `gateway/programs.py` runs every program of `[tape]`:
it prints to files, and its process group is killed at a timeout, or when the gateway ends in any way.

**Tests.** `test_a_valid_token_serves_while_the_command_hangs`, `test_a_command_may_leave_an_agent_running`.
