//go:build !linux

package durable

func dropCache(string) error { return nil }
