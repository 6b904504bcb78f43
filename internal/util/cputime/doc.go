// Package cputime reads the process's own processor time, on Unix and Windows.
package cputime
