package main

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"hustings/cmd/cli"
	"hustings/internal/party/registrar"
	"hustings/internal/party/registrar/desk"
	"hustings/internal/party/registrar/helpdesk"
	"hustings/internal/party/registrar/postal"
	"hustings/internal/protocol/election"
)

// deskRate lets twenty clerks send a mail at once.
const deskRate = "100"

// deskPause keeps a clerk from waiting more than a few seconds for a mail that is put off.
const deskPause = 100 * time.Millisecond

func newRollDeskCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "desk",
		Short: "Serve a page on which clerks look members up and help them",
		Long: "Serves the help desk on a private address, also while a mailing runs. Each clerk signs in with a\n" +
			"password from 'hustings roll desk add NAME'. Without --smtp, the desk can print but not mail.",
		Example: `  hustings roll desk --listen 10.0.0.5:8443 --tls-cert desk.pem --tls-key desk.key \
    --smtp smtps://desk@mail.example.org --from vote@example.org`,
	}
	var config desk.Config
	var mail mailFlags
	mail.Pause = deskPause
	mail.add(cmd)
	cmd.Flag("rate").DefValue = deskRate
	cobra.CheckErr(cmd.Flag("rate").Value.Set(deskRate))
	letterFlags(cmd, &config.Letter)
	cmd.MarkFlagsRequiredTogether("smtp", "from")
	address := cmd.Flags().String("listen", "127.0.0.1:8090", "the private `address` and port to listen on; any but loopback needs TLS")
	cert := cmd.Flags().String("tls-cert", "", "a PEM `file` with the desk's certificate")
	key := cmd.Flags().String("tls-key", "", "a PEM `file` with that certificate's key")
	cmd.MarkFlagsRequiredTogether("tls-cert", "tls-key")
	cmd.AddCommand(newClerkCommands()...)
	return withBook(cmd, func(book *registrar.Book, _ []string) (err error) {
		if len(mail.URLs) > 0 {
			if config.Mail, err = mail.open(cmd); err != nil {
				return err
			}
		}
		listener, url, err := listenPrivately(cmd.Context(), *address, *cert, *key)
		if err != nil {
			return err
		}
		defer listener.Close()
		err = book.Index(cmd.Context(), func() {
			fmt.Fprintln(cmd.ErrOrStderr(), "Indexing the members' names. This is done once, and takes a few seconds for each million.")
		})
		if err != nil {
			return err
		}
		config.Desk = helpdesk.New(book)
		config.Clerks = book.Clerks()
		fmt.Fprintf(cmd.ErrOrStderr(), "The help desk is at %s. Give each clerk a password with 'hustings roll desk add NAME'.\n", url)
		return serveDesk(cmd.Context(), book, listener, desk.New(config))
	})
}

// serveDesk finishes the actions that have begun before it returns.
func serveDesk(ctx context.Context, book *registrar.Book, listener net.Listener, handler http.Handler) error {
	server := &http.Server{Handler: handler, ReadTimeout: time.Minute, WriteTimeout: 3 * time.Minute, MaxHeaderBytes: 32 << 10}
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		book.Follow(ctx)
		return server.Shutdown(context.WithoutCancel(ctx))
	})
	group.Go(func() error {
		postal.New(book).AttestHeld(ctx)
		return nil
	})
	group.Go(func() error { return server.Serve(listener) })
	if err := group.Wait(); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

// vpnAddresses is the range of RFC 6598, which many private networks use.
var vpnAddresses = netip.MustParsePrefix("100.64.0.0/10")

func listenPrivately(ctx context.Context, address, cert, key string) (_ net.Listener, url string, err error) {
	parsed, err := netip.ParseAddrPort(address)
	switch ip := parsed.Addr(); {
	case err != nil:
		return nil, "", cli.Usagef("--listen must be an IP address and a port, such as 10.0.0.5:8443: %v", err)
	case !ip.IsLoopback() && !ip.IsPrivate() && !vpnAddresses.Contains(ip):
		return nil, "", cli.Usagef("%s is not a private address, and the desk can print any member's code: listen on an office network, a VPN or 127.0.0.1", ip)
	case !ip.IsLoopback() && cert == "":
		return nil, "", cli.Usagef("passwords and codes would cross the network in the clear: give --tls-cert and --tls-key")
	}
	var certificate tls.Certificate
	if cert != "" {
		if certificate, err = tls.LoadX509KeyPair(cert, key); err != nil {
			return nil, "", err
		}
	}
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", address)
	if err != nil {
		return nil, "", err
	} else if cert == "" {
		return listener, "http://" + listener.Addr().String(), nil
	}
	return tls.NewListener(listener, &tls.Config{Certificates: []tls.Certificate{certificate}}), "https://" + listener.Addr().String(), nil
}

func newClerkCommands() []*cobra.Command {
	command := func(use, short string, run func(cmd *cobra.Command, clerks *registrar.Clerks, name string) error) *cobra.Command {
		cmd := &cobra.Command{Use: use, Short: short, Args: cobra.ExactArgs(strings.Count(use, " "))}
		return withBook(cmd, func(book *registrar.Book, args []string) error {
			return run(cmd, book.Clerks(), strings.Join(args, ""))
		})
	}
	return []*cobra.Command{
		command("add NAME", "Print a new password for a clerk, in place of any earlier one", func(cmd *cobra.Command, clerks *registrar.Clerks, name string) error {
			if err := election.CheckLine("a clerk's name", name); err != nil {
				return cli.WrongCall(err)
			}
			credential, err := clerks.AddClerk(name)
			if err == nil {
				fmt.Fprintf(cmd.ErrOrStderr(), "Give this password to %s alone. It is not shown again.\n", name)
				fmt.Fprintln(cmd.OutOrStdout(), credential)
			}
			return err
		}),
		command("remove NAME", "End a clerk's access at once", func(_ *cobra.Command, clerks *registrar.Clerks, name string) error {
			return clerks.RemoveClerk(name)
		}),
		command("clerks", "List the clerks", func(cmd *cobra.Command, clerks *registrar.Clerks, _ string) error {
			names, err := clerks.Names()
			for _, name := range names {
				fmt.Fprintln(cmd.OutOrStdout(), name)
			}
			return err
		}),
	}
}
