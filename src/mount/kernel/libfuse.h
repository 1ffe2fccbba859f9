// The libfuse low-level API, and the kernel's structures for the replies.
#pragma once

#define FUSE_USE_VERSION 314

#include <fuse_lowlevel.h>
#include <linux/fuse.h>
