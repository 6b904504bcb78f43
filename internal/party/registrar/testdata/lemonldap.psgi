# A LemonLDAP::NG portal with one account, m0, whose password is its name, and one OpenID Connect client.
use strict;
use Crypt::OpenSSL::RSA;
use Lemonldap::NG::Portal::Main;
use Lemonldap::NG::Portal::UserDB::Demo;

$INC{'GD/SecurityImage.pm'} = 1; # The portal loads this library for its captcha, which is never shown here.
%Lemonldap::NG::Portal::UserDB::Demo::demoAccounts = (m0 => {uid => 'm0', cn => 'Member 0', mail => 'm0@example.org'});
my $key      = Crypt::OpenSSL::RSA->generate_key(2048);
my $sessions = {Directory => $ENV{HOME}, LockDirectory => $ENV{HOME}};

Lemonldap::NG::Portal::Main->run({
    configStorage            => {type => 'Local', confFile => '/dev/null'},
    logLevel                 => 'warn',
    locationRules            => {},
    logger                   => 'Lemonldap::NG::Common::Logger::Std',
    userLogger               => 'Lemonldap::NG::Common::Logger::Std',
    portal                   => "$ENV{PORTAL}/",
    domain                   => '127.0.0.1',
    templateDir              => "$ENV{ROOT}/usr/share/lemonldap-ng/portal/templates",
    staticPrefix             => '/static',
    languages                => 'en',
    key                      => 'protects nothing',
    authentication           => 'Demo',
    userDB                   => 'Same',
    securedCookie            => 0,
    globalStorage            => 'Apache::Session::File',
    globalStorageOptions     => $sessions,
    persistentStorage        => 'Apache::Session::File',
    persistentStorageOptions => $sessions,
    localSessionStorage      => '',

    issuerDBOpenIDConnectActivation => 1,
    oidcServiceMetaDataIssuer       => $ENV{PORTAL},
    oidcServiceKeyIdSig             => '1',
    oidcServicePrivateKeySig        => $key->get_private_key_string,
    oidcServicePublicKeySig         => $key->get_public_key_x509_string,
    oidcRPMetaDataOptions           => {
        hustings => {
            oidcRPMetaDataOptionsClientID              => 'hustings',
            oidcRPMetaDataOptionsClientSecret          => $ENV{SECRET},
            oidcRPMetaDataOptionsRedirectUris          => $ENV{RETURN},
            oidcRPMetaDataOptionsIDTokenSignAlg        => $ENV{ALGORITHM},
            oidcRPMetaDataOptionsUserIDAttr            => 'uid',
            oidcRPMetaDataOptionsBypassConsent         => 1,
            oidcRPMetaDataOptionsIDTokenExpiration     => 3600,
            oidcRPMetaDataOptionsAccessTokenExpiration => 3600,
        },
    },
});
