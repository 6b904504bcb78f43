package service

import (
	"bytes"
	"context"
	_ "embed"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"text/template"
	"unicode"

	"hustings/internal/setup"
	"hustings/internal/util/durable"
)

//go:embed roll.service
var rollUnitText string

// Each of these keeps systemd from reading anything into a text: in a path, in a command's quoted word, and in a quoted variable.
var (
	inPath     = strings.NewReplacer("%", "%%")
	inWord     = strings.NewReplacer("%", "%%", "$", "$$", `\`, `\\`, `"`, `\"`)
	inVariable = strings.NewReplacer("$", `\$`, "`", "\\`", `\`, `\\`, `"`, `\"`)
)

// InstallRoll has this program run 'roll serve' with some flags, and with some secrets in its environment. It can be repeated with others.
//
// A registrar is not moved as a node is. People go on giving its commands in the working folder,
// and the user hustings, whose processes face the public, must not be able to read its key or its members.
func (s *Systemd) InstallRoll(ctx context.Context, flags []string, secrets map[string]string) (Unit, error) {
	home, err := os.Getwd()
	if err != nil {
		return Unit{}, err
	}
	unit := Unit{Name: "hustings-roll", Home: home}
	secretsFile := filepath.Join(s.config, "roll.env")
	text, err := rollUnit(home, secretsFile, flags)
	if err != nil {
		return unit, err
	}
	var variables []byte
	for _, name := range slices.Sorted(maps.Keys(secrets)) {
		variables = fmt.Appendf(variables, "%s=\"%s\"\n", name, inVariable.Replace(secrets[name]))
	}
	err = errors.Join(durable.MkdirAll(s.config, 0o755), durable.WriteFile(secretsFile, variables, 0o600),
		durable.MkdirAll(s.units, 0o755), durable.WriteFile(filepath.Join(s.units, unit.Name+".service"), text, 0o644))
	if err != nil {
		return unit, err
	}
	if err := errors.Join(s.run(ctx, "systemctl", "daemon-reload"), s.run(ctx, "systemctl", "stop", unit.Name)); err != nil {
		return unit, err
	}
	return unit, s.start(ctx, unit)
}

func rollUnit(home, secretsFile string, flags []string) ([]byte, error) {
	program, err := os.Executable()
	if err != nil {
		return nil, err
	}
	keys, err := os.Stat(setup.Files.KeyDir)
	if err != nil {
		return nil, err
	}
	if strings.ContainsFunc(home+program+strings.Join(flags, ""), unicode.IsControl) {
		return nil, errors.New("a service's folder and flags cannot hold a line break or another control character")
	}
	var words []string
	for _, word := range append([]string{program, "roll", "serve"}, flags...) {
		words = append(words, `"`+inWord.Replace(word)+`"`)
	}
	var text bytes.Buffer
	err = template.Must(template.New("").Parse(rollUnitText)).Execute(&text, map[string]any{
		"User": ownerOf(keys), "Home": inPath.Replace(home), "Secrets": inPath.Replace(secretsFile), "Command": strings.Join(words, " "),
	})
	return text.Bytes(), err
}
