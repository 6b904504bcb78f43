package main

import (
	"errors"
	"os"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"hustings/internal/protocol/election"
	"hustings/internal/setup"
	"hustings/internal/setup/join"
	"hustings/internal/setup/service"
)

// registrarServices holds the flags with which service, join and restore also start 'roll serve' and a code page.
type registrarServices struct {
	// page is the address of the code page that this machine serves, if it serves one.
	page string
	// serve holds the flags that are handed on to 'roll serve', and flags their values.
	serve *pflag.FlagSet
	flags serveFlags
}

func (r *registrarServices) add(cmd *cobra.Command) {
	cmd.Flags().StringVar(&r.page, "code-page", "", "also serve the code page at this `address` of the election file, as a service")
	var own cobra.Command
	r.flags.add(&own)
	r.serve = own.Flags()
	r.serve.VisitAll(func(flag *pflag.Flag) { flag.Usage = "for the service 'roll serve': " + flag.Usage })
	cmd.Flags().AddFlagSet(r.serve)
}

// serveArguments returns the flags for 'roll serve' that were given.
func (r *registrarServices) serveArguments() []string { return asArguments(r.serve, r.serve) }

func (r *registrarServices) areAsked() bool { return r.page != "" || r.serveArguments() != nil }

// install starts those that the flags ask for. pageFlags are the code page's own.
func (r *registrarServices) install(cmd *cobra.Command, pageFlags map[string]string) error {
	if !r.areAsked() {
		return remindOfRollServe(cmd)
	}
	systemd, err := service.ThisMachine(systemRoot)
	if err != nil {
		return err
	}
	if r.page != "" {
		err = r.installPage(cmd, systemd, pageFlags)
	}
	if err != nil {
		return err
	}
	if r.serveArguments() == nil {
		return remindOfRollServe(cmd)
	}
	return r.installRollServe(cmd, systemd)
}

func (r *registrarServices) installPage(cmd *cobra.Command, systemd *service.Systemd, flags map[string]string) error {
	e, err := setup.Files.Election()
	if err != nil {
		return err
	}
	page, err := codePageAt(e, r.page)
	if err != nil {
		return err
	}
	if flags["acme"] == "true" && flags["acme-cache"] == "" {
		flags["acme-cache"] = join.ACMEFolder // A node on this machine may have port 443, and then answers for the page.
	}
	unit, err := systemd.InstallCodePage(cmd.Context(), page.Address, flags)
	if err != nil {
		return err
	}
	sayInstalled(cmd, unit)
	return nil
}

func (r *registrarServices) installRollServe(cmd *cobra.Command, systemd *service.Systemd) error {
	id, err := setup.Files.Load(election.Registrar)
	if err != nil {
		return err
	}
	// A mistake in the flags is told here, and not in the service's log.
	config, err := r.flags.open(cmd, id)
	if err != nil {
		return err
	}
	if config.Mail != nil {
		if err := config.Mail.TryLogins(cmd.Context()); err != nil {
			warner(cmd)(err)
		}
	}
	secrets := map[string]string{smtpPasswordVariable: os.Getenv(smtpPasswordVariable), clientSecretVariable: os.Getenv(clientSecretVariable)}
	unit, err := systemd.InstallRoll(cmd.Context(), r.serveArguments(), secrets)
	if err != nil {
		return err
	}
	sayInstalled(cmd, unit)
	return nil
}

// remindOfRollServe warns a registrar in the working folder whose members depend on 'roll serve'.
func remindOfRollServe(cmd *cobra.Command) error {
	steps, err := join.ReadSteps(".")
	if err != nil || steps.Role != election.Registrar {
		return err
	}
	id, err := setup.Files.Load(election.Registrar)
	if err != nil {
		return err
	}
	if hasMembersToServe(id) {
		warner(cmd)(errors.New("this registrar's code page or reminders need 'roll serve', which this command has not started. " +
			"Unless it runs already, give 'hustings service' its flags here: --smtp and --from, or --client-id. Add --code-page on the page's machine"))
	}
	return nil
}
