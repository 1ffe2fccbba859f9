# A fetch through a mount mixed two builds

The runbook promoted a build with `sync --atomic` to `/builds/latest`. A concurrent `cp -r` in a mount copied 844 files of one build and 3,156 of the
next, and succeeded. It opens each file by its path, so any filesystem gives that result. A reader that enters the directory first is no better off,
since `sync` then deletes the old tree.

The runbook now replaces a symbolic link, and resolves it once. The build behind it never changes. A snapshot for each fetch would also survive
the build's removal, but it needs an admin credential and holds the whole volume.
