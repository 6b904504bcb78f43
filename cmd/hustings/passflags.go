package main

import "github.com/spf13/pflag"

// This file passes the flags that a command was given on to a service or a process that it starts.

// givenFlags returns the value of each flag that was given, by its name.
func givenFlags(flags *pflag.FlagSet) map[string]string {
	given := map[string]string{}
	flags.VisitAll(func(f *pflag.Flag) {
		if f.Changed {
			given[f.Name] = f.Value.String()
		}
	})
	return given
}

// asArguments returns those of the given flags that another command takes too.
func asArguments(given, taken *pflag.FlagSet) (args []string) {
	given.VisitAll(func(f *pflag.Flag) {
		if !f.Changed || taken.Lookup(f.Name) == nil {
			return
		}
		values := []string{f.Value.String()}
		if list, ok := f.Value.(pflag.SliceValue); ok {
			values = list.GetSlice()
		}
		for _, value := range values {
			args = append(args, "--"+f.Name+"="+value)
		}
	})
	return args
}
