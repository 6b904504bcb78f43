package main

import (
	"os"
	"slices"
	"strconv"
)

// settings are the environment variables that vary one run of -scenario, for finding a fault's cause. README.md explains them.
var settings = names("AUDIT BRIEF CONTROL GRACE LATE RATE READ RTT SITES")

func setting(name string, otherwise float64) float64 {
	if !slices.Contains(settings, name) {
		panic("there is no setting " + name)
	}
	if text := os.Getenv(name); text != "" {
		return must(strconv.ParseFloat(text, 64))
	}
	return otherwise
}

// forgetSettings keeps a stray variable from weakening the scenarios that this process starts.
func forgetSettings() {
	for _, name := range settings {
		must(0, os.Unsetenv(name))
	}
}
