//go:build !linux

package daemon

import "errors"

func lowerPriority(_, _ int) error { return errors.ErrUnsupported }
