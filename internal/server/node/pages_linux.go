package node

import (
	"syscall"

	"hustings/internal/util/pages"
)

func init() {
	pages.AdviseHuge = func(memory []byte) {
		_ = syscall.Madvise(memory, syscall.MADV_HUGEPAGE) // Without huge pages, the memory is only slower.
	}
}
