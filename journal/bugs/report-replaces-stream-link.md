# Bug: report-replaces-stream-link

**Found by** an independent tester (a model), testing the commands that write files.

**Symptom.** With standard output redirected to a file, `--report` with a symbolic link to `/proc/self/fd/1` replaced that link by a regular file, with exit status 0. Release 0.2.0 does so too.
`/dev/stdout` is such a link, and root can replace it. Only a link in a temporary directory was tried.

**Cause.** The check for a regular file follows the link, and the final rename does not.

**Fix.** A link to the file of a standard stream is refused before anything is sent, as a link to a pipe or terminal already was. Renaming onto the target instead would discard the command's other
output, and the earlier content of a log. Any other link is still replaced. `receipt`, `backup` and `audit export` kept the link of their `--output`.

**Test.** `TestReportDoesNotReplaceALinkToStandardOutput` failed without the fix.
