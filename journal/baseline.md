# The baseline

The tag `baseline` is **c72f318**. It is the last commit before any work on speed, and has `caulk-lab bench`.

It was taken once every bug then known to lose data was fixed, but before a long simulation had been clean. Later runs found more, among them
a replaced machine that could be counted twice. So it is for measuring against, and not for keeping data. Its metadata and its peers'
messages are not those of later commits.
