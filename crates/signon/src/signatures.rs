//! The algorithms that a token may be signed with. None has a shared secret, so no public key can pass for one.

use aws_lc_rs::signature::{self as lc, RsaPublicKeyComponents, UnparsedPublicKey};
use jsonwebtoken::crypto::{CryptoProvider, JwkUtils, JwtVerifier};
use jsonwebtoken::errors::ErrorKind;
use jsonwebtoken::signature::{Error, Verifier};
use jsonwebtoken::{Algorithm, DecodingKey, DecodingKeyKind};

static PROVIDER: CryptoProvider = CryptoProvider {
    signer_factory: |_, _| Err(ErrorKind::InvalidAlgorithm.into()),
    verifier_factory: |&algorithm, key| Ok(Box::new(Check { algorithm, key: key.clone() })),
    jwk_utils: JwkUtils::new_unimplemented(),
};

pub(crate) fn install() {
    _ = PROVIDER.install_default();
}

struct Check {
    algorithm: Algorithm,
    key: DecodingKey,
}

impl JwtVerifier for Check {
    fn algorithm(&self) -> Algorithm {
        self.algorithm
    }
}

impl Verifier<Vec<u8>> for Check {
    fn verify(&self, message: &[u8], signature: &Vec<u8>) -> Result<(), Error> {
        let verified = match self.key.kind() {
            DecodingKeyKind::RsaModulusExponent { n, e } => {
                let scheme = match self.algorithm {
                    Algorithm::RS256 => &lc::RSA_PKCS1_2048_8192_SHA256,
                    Algorithm::RS384 => &lc::RSA_PKCS1_2048_8192_SHA384,
                    Algorithm::RS512 => &lc::RSA_PKCS1_2048_8192_SHA512,
                    Algorithm::PS256 => &lc::RSA_PSS_2048_8192_SHA256,
                    Algorithm::PS384 => &lc::RSA_PSS_2048_8192_SHA384,
                    Algorithm::PS512 => &lc::RSA_PSS_2048_8192_SHA512,
                    _ => return Err(Error::new()),
                };
                // Some issuers put a zero before the modulus.
                RsaPublicKeyComponents { n: n.strip_prefix(&[0]).unwrap_or(n), e: &e[..] }
                    .verify(scheme, message, signature)
            }
            DecodingKeyKind::SecretOrDer(point) => {
                let scheme = match self.algorithm {
                    Algorithm::ES256 => &lc::ECDSA_P256_SHA256_FIXED,
                    Algorithm::ES384 => &lc::ECDSA_P384_SHA384_FIXED,
                    _ => return Err(Error::new()),
                };
                UnparsedPublicKey::new(scheme, point).verify(message, signature)
            }
        };
        verified.map_err(|_| Error::new())
    }
}
